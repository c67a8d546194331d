//! A holder's side of a recovery: it lists its shares, and sends masked summands to a replica.

use std::collections::BTreeMap;

use tiwa_crypto::{
    hash::Digest,
    secret::Secret,
    share_recovery::{MaskKey, RecoveryHelper},
    vss::{MemberIndex, SHARE_COUNT, Share},
};

use super::{Listing, SignedMaskKey, SummandRequest, succession::Holders};
use crate::{
    directory::PeerId,
    handoff::{
        Manifest,
        context::{Context, StepError, StepResult, ignore_unless},
        dealer::list_shares,
        durable::{RECORD_READ_COST_BYTES, RecordScan},
    },
    placement::ConfigurationId,
};

const MASK_KEY_DOMAIN: &str = "tiwa/1/mask-key";
/// What the key agreements for one set of helpers count against the requester's rate limit.
const HELPER_SET_COST_BYTES: usize = 16 << 10;

/// One holder's view, for one request.
pub(super) struct Helper<'a> {
    pub active: ConfigurationId,
    pub own_index: MemberIndex,
    pub mask_secret: &'a Secret,
    /// Treats only silent peers as absent.
    pub holders: &'a Holders,
}

impl Helper<'_> {
    pub fn build_listing(
        &self,
        context: &mut Context,
        replica: PeerId,
        manifest: Option<Manifest>,
    ) -> Listing {
        let scan = self.scan_records(context, replica);
        let key = MaskKey::from_secret(self.mask_secret);
        let value = (context.directory.network_id(), self.active, key);
        let signature = context.shared.identity_key.sign_value(MASK_KEY_DOMAIN, &value);
        Listing {
            mask_key: SignedMaskKey { holder: context.peer_id, key, signature },
            manifest,
            commits: scan.list_new_commits(),
            sharing_hashes: list_shares(&scan).iter().map(|(id, _)| id.compute_hash()).collect(),
        }
    }

    /// Omits the sharings of each set of helpers that has a key of an unauthorized peer.
    pub fn compute_summands(
        &self,
        context: &mut Context,
        replica: PeerId,
        request: SummandRequest,
    ) -> StepResult<BTreeMap<Digest, Share>> {
        let SummandRequest { mut mask_keys, sharing_hashes, .. } = request;
        let recovered_index = self.holders.find_index(replica).ok_or(StepError::Ignored)?;
        ignore_unless(sharing_hashes.len() < 1 << SHARE_COUNT)?;
        context.charge_requester(replica, sharing_hashes.len() * HELPER_SET_COST_BYTES);
        mask_keys.retain(|&index, key| self.is_authorized(context, index, key));
        let scan = self.scan_records(context, replica);
        let shares = list_shares(&scan).into_iter().map(|(id, share)| (id.compute_hash(), share));
        let (mut shares, mut summands) = (BTreeMap::from_iter(shares), BTreeMap::new());
        for (indexes, hashes) in sharing_hashes {
            let keys =
                indexes.iter().filter_map(|it| Some((*it, mask_keys.get(it)?.key))).collect();
            let helper =
                RecoveryHelper::new(self.mask_secret, self.own_index, &keys, recovered_index);
            let Some(helper) = helper else { continue };
            let held = hashes.into_iter().filter_map(|hash| Some((hash, shares.remove(&hash)?)));
            summands.extend(held.map(|(hash, share)| (hash, helper.compute_summand(share, hash))));
        }
        Ok(summands)
    }

    /// The signers of 4 keys can unmask a summand, so each must be allowed to hold its index.
    fn is_authorized(&self, context: &Context, index: MemberIndex, signed: &SignedMaskKey) -> bool {
        let value = (context.directory.network_id(), self.active, signed.key);
        self.holders.find_index(signed.holder) == Some(index)
            && context.directory.get_peer(signed.holder).is_some_and(|peer| {
                peer.identity_key.verify_value(MASK_KEY_DOMAIN, &value, &signed.signature).is_ok()
            })
    }

    fn scan_records(&self, context: &mut Context, requester: PeerId) -> RecordScan {
        let scan = RecordScan::load(context.store, self.active);
        context.charge_requester(requester, (scan.states.len() + 1) * RECORD_READ_COST_BYTES);
        scan
    }
}
