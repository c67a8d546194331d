//! The reads of no record that a connected client sends, so that its link is never idle for long.

use std::time::Duration;

use tiwa_crypto::{keys::RecordId, onion::CircuitBinding};
use tiwa_protocol::{
    directory::PeerId,
    overlay::{BatchSize, CircuitRequest, CoverRequest, draw_interval, draw_size_class},
    register::{OutgoingRequest, count_requested_pieces},
};

use crate::NetworkView;

const MEAN_COVER_INTERVAL: Duration = Duration::from_secs(300);

pub enum SessionRequest {
    Operation(OutgoingRequest),
    Cover(CoverRequest),
}

impl CircuitRequest for SessionRequest {
    fn destination(&self) -> PeerId {
        match self {
            Self::Operation(request) => request.destination(),
            Self::Cover(request) => request.destination(),
        }
    }

    fn estimate_size(&self) -> BatchSize {
        match self {
            Self::Operation(request) => request.estimate_size(),
            Self::Cover(request) => request.estimate_size(),
        }
    }

    fn predict_reply_bytes(&self) -> Option<usize> {
        match self {
            Self::Operation(request) => request.predict_reply_bytes(),
            Self::Cover(request) => request.predict_reply_bytes(),
        }
    }

    fn get_padded_reply_bytes(&self) -> usize {
        match self {
            Self::Operation(request) => request.get_padded_reply_bytes(),
            Self::Cover(request) => request.get_padded_reply_bytes(),
        }
    }

    fn into_message(self, binding: &CircuitBinding) -> Vec<u8> {
        match self {
            Self::Operation(request) => request.into_message(binding),
            Self::Cover(request) => request.into_message(binding),
        }
    }
}

pub fn draw_cover_interval() -> Duration {
    draw_interval(MEAN_COVER_INTERVAL, &mut rand::rng())
}

/// Imitates the read of a record of up to 64 KiB from a random committee.
pub fn generate_cover_read(network: &NetworkView) -> impl Iterator<Item = SessionRequest> + use<> {
    let size_class = draw_size_class(|class| (class.stripe_count() == 1).into(), &mut rand::rng());
    let seats = network.get_configuration(&RecordId::from_bytes(rand::random())).seats;
    let is_size_known: bool = rand::random();
    seats.into_iter().enumerate().map(move |(position, seat)| {
        let size_class = (position < count_requested_pieces(1)).then_some(size_class);
        let request = CoverRequest::imitate_read(seat.peer_id, size_class);
        SessionRequest::Cover(if is_size_known { request } else { request.without_early_reply() })
    })
}
