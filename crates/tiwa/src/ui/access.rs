//! Decides which requests are served, and adds the headers that confine the page.
//!
//! The credential is a bearer token, because a browser sends a cookie to every port of a host.

use std::{
    net::SocketAddr,
    sync::{Arc, Mutex, MutexGuard, PoisonError},
};

use axum::{
    Json,
    extract::{Request, State},
    http::{HeaderValue, StatusCode, header},
    middleware::Next,
    response::{IntoResponse, Response},
};
use serde_json::json;
use tiwa_crypto::hash::{Digest, hash_value};
use zeroize::Zeroizing;

/// The route that returns the token. It alone also accepts the launch code.
pub const SESSION_PATH: &str = "/api/session";
const RESPONSE_HEADERS: [(&str, &str); 6] = [
    ("cache-control", "no-store"),
    (
        "content-security-policy",
        "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; \
         connect-src 'self'; worker-src 'none'; base-uri 'none'; form-action 'none'; \
         frame-ancestors 'none'; require-trusted-types-for 'script'",
    ),
    ("cross-origin-opener-policy", "same-origin"),
    ("cross-origin-resource-policy", "same-origin"),
    ("referrer-policy", "same-origin"),
    ("x-content-type-options", "nosniff"),
];

pub struct AccessPolicy {
    host: String,
    token: Zeroizing<String>,
    /// The hash of the unused launch code.
    launch_code_hash: Mutex<Option<Digest>>,
}

impl AccessPolicy {
    pub fn new(address: SocketAddr) -> Self {
        Self {
            host: address.to_string(),
            token: generate_credential(),
            launch_code_hash: Mutex::default(),
        }
    }

    pub fn token(&self) -> &str {
        &self.token
    }

    /// Returns the URL with the token, which is valid until the process ends.
    pub fn get_url(&self) -> String {
        format!("http://{}/#{}", self.host, *self.token)
    }

    /// Returns a URL for a browser's arguments, which other users can read. It is valid once.
    pub fn create_launch_url(&self) -> String {
        let launch_code = generate_credential();
        *self.lock_launch_code() = Some(hash_credential(&launch_code));
        format!("http://{}/#{}", self.host, *launch_code)
    }

    fn lock_launch_code(&self) -> MutexGuard<'_, Option<Digest>> {
        self.launch_code_hash.lock().unwrap_or_else(PoisonError::into_inner)
    }

    fn check_request(&self, request: &Request) -> Result<(), (StatusCode, &'static str)> {
        let get_header = |name| Some(request.headers().get(name)?.to_str().unwrap_or_default());
        // A page that reaches this port by DNS rebinding sends its own host name.
        if get_header(header::HOST) != Some(&self.host) {
            return Err((StatusCode::FORBIDDEN, "use the address that `tiwa ui` printed"));
        }
        let origin = get_header(header::ORIGIN);
        if origin.is_some_and(|origin| origin.strip_prefix("http://") != Some(&self.host)) {
            return Err((StatusCode::FORBIDDEN, "requests from other origins are refused"));
        }
        let path = request.uri().path();
        let credential =
            get_header(header::AUTHORIZATION).and_then(|text| text.strip_prefix("Bearer "));
        let hash = hash_credential(credential.unwrap_or_default());
        let is_authorized = !path.starts_with("/api/")
            || hash == hash_credential(&self.token)
            || (path == SESSION_PATH
                && self.lock_launch_code().take_if(|expected| *expected == hash).is_some());
        let message = "the token is missing or invalid; run `tiwa ui` again";
        is_authorized.then_some(()).ok_or((StatusCode::UNAUTHORIZED, message))
    }
}

fn generate_credential() -> Zeroizing<String> {
    Zeroizing::new(hex::encode(rand::random::<[u8; 16]>()))
}

/// Credentials are compared by hash, so that the comparison's duration does not reveal a prefix.
fn hash_credential(credential: &str) -> Digest {
    hash_value("tiwa/1/ui-credential", &credential)
}

pub async fn enforce_policy(
    State(policy): State<Arc<AccessPolicy>>,
    request: Request,
    next: Next,
) -> Response {
    let mut response = match policy.check_request(&request) {
        Ok(()) => next.run(request).await,
        Err((status, message)) => {
            (status, Json(json!({ "kind": "unauthorized", "message": message }))).into_response()
        }
    };
    for (name, value) in RESPONSE_HEADERS {
        response.headers_mut().insert(name, HeaderValue::from_static(value));
    }
    response
}
