//! rustls configuration for raw Ed25519 public keys (RFC 7250).

use std::sync::{Arc, LazyLock};

use rustls::{
    CertificateError, ClientConfig, DigitallySignedStruct, DistinguishedName, Error, ServerConfig,
    SignatureScheme,
    client::{
        ResolvesClientCert, Resumption,
        danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier},
    },
    crypto::{CryptoProvider, aws_lc_rs, verify_tls13_signature_with_raw_key},
    pki_types::{CertificateDer, PrivatePkcs8KeyDer, ServerName, UnixTime},
    server::{
        AlwaysResolvesServerRawPublicKeys,
        danger::{ClientCertVerified, ClientCertVerifier},
    },
    sign::CertifiedKey,
    version::TLS13,
};
use tiwa_crypto::signature::{SigningKey, VerifyingKey};

/// The DER of an Ed25519 `SubjectPublicKeyInfo` up to the key itself (RFC 8410).
const ED25519_SPKI_PREFIX: [u8; 12] =
    [0x30, 0x2a, 0x30, 0x05, 0x06, 0x03, 0x2b, 0x65, 0x70, 0x03, 0x21, 0x00];

static PROVIDER: LazyLock<Arc<CryptoProvider>> = LazyLock::new(|| {
    Arc::new(CryptoProvider {
        // QUIC requires the second for its initial packets.
        cipher_suites: vec![
            aws_lc_rs::cipher_suite::TLS13_AES_256_GCM_SHA384,
            aws_lc_rs::cipher_suite::TLS13_AES_128_GCM_SHA256,
        ],
        kx_groups: vec![aws_lc_rs::kx_group::X25519MLKEM768],
        ..aws_lc_rs::default_provider()
    })
});

/// Builds the configuration for one connection to the holder of `server_key`, or of any key.
pub fn build_client_config(
    identity: Option<Arc<CertifiedKey>>,
    server_key: Option<VerifyingKey>,
) -> ClientConfig {
    let mut config = ClientConfig::builder_with_provider(PROVIDER.clone())
        .with_protocol_versions(&[&TLS13])
        .expect("the provider supports TLS 1.3")
        .dangerous()
        .with_custom_certificate_verifier(Arc::new(PinnedServerKey(server_key)))
        .with_client_cert_resolver(Arc::new(OptionalIdentity(identity)));
    // A resumed session would link two connections of one client.
    config.resumption = Resumption::disabled();
    config.enable_sni = false;
    config
}

/// Builds a configuration that accepts anonymous clients and any peer that proves its key.
pub fn build_server_config(identity: Arc<CertifiedKey>) -> ServerConfig {
    let mut config = ServerConfig::builder_with_provider(PROVIDER.clone())
        .with_protocol_versions(&[&TLS13])
        .expect("the provider supports TLS 1.3")
        .with_client_cert_verifier(Arc::new(AnyClientKey))
        .with_cert_resolver(Arc::new(AlwaysResolvesServerRawPublicKeys::new(identity)));
    config.send_tls13_tickets = 0;
    config
}

pub fn build_identity(identity_key: &SigningKey) -> Arc<CertifiedKey> {
    let signer = aws_lc_rs::sign::any_eddsa_type(&PrivatePkcs8KeyDer::from(
        identity_key.to_pkcs8().as_slice(),
    ));
    let public_key = [ED25519_SPKI_PREFIX.as_slice(), &identity_key.verifying_key().0].concat();
    Arc::new(CertifiedKey::new(vec![public_key.into()], signer.expect("the key is Ed25519")))
}

pub fn parse_public_key(der: &CertificateDer<'_>) -> Result<VerifyingKey, Error> {
    let key = der.strip_prefix(&ED25519_SPKI_PREFIX).and_then(|key| key.try_into().ok());
    key.map(VerifyingKey).ok_or(CertificateError::BadEncoding.into())
}

/// The methods that rustls's client and server verifier traits have in common.
macro_rules! implement_raw_key_verification {
    () => {
        fn verify_tls12_signature(
            &self,
            _message: &[u8],
            _key: &CertificateDer<'_>,
            _signature: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            Err(rustls::PeerIncompatible::Tls12NotOffered.into())
        }

        fn verify_tls13_signature(
            &self,
            message: &[u8],
            key: &CertificateDer<'_>,
            signature: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            let algorithms = &PROVIDER.signature_verification_algorithms;
            verify_tls13_signature_with_raw_key(
                message,
                &key.as_ref().into(),
                signature,
                algorithms,
            )
        }

        fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
            vec![SignatureScheme::ED25519]
        }

        fn requires_raw_public_keys(&self) -> bool {
            true
        }
    };
}

#[derive(Debug)]
struct PinnedServerKey(Option<VerifyingKey>);

impl ServerCertVerifier for PinnedServerKey {
    fn verify_server_cert(
        &self,
        key: &CertificateDer<'_>,
        _intermediates: &[CertificateDer<'_>],
        _server_name: &ServerName<'_>,
        _ocsp_response: &[u8],
        _now: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        let key = parse_public_key(key)?;
        if self.0.is_none_or(|expected| expected == key) {
            Ok(ServerCertVerified::assertion())
        } else {
            Err(CertificateError::ApplicationVerificationFailure.into())
        }
    }

    implement_raw_key_verification!();
}

/// The daemon decides from the proven key, or its absence, what the link may carry.
#[derive(Debug)]
struct AnyClientKey;

impl ClientCertVerifier for AnyClientKey {
    fn client_auth_mandatory(&self) -> bool {
        false
    }

    fn root_hint_subjects(&self) -> &[DistinguishedName] {
        &[]
    }

    fn verify_client_cert(
        &self,
        key: &CertificateDer<'_>,
        _intermediates: &[CertificateDer<'_>],
        _now: UnixTime,
    ) -> Result<ClientCertVerified, Error> {
        parse_public_key(key).map(|_| ClientCertVerified::assertion())
    }

    implement_raw_key_verification!();
}

#[derive(Debug)]
struct OptionalIdentity(Option<Arc<CertifiedKey>>);

impl ResolvesClientCert for OptionalIdentity {
    fn resolve(&self, _hints: &[&[u8]], _schemes: &[SignatureScheme]) -> Option<Arc<CertifiedKey>> {
        self.0.clone()
    }

    fn only_raw_public_keys(&self) -> bool {
        true
    }

    fn has_certs(&self) -> bool {
        self.0.is_some()
    }
}

#[cfg(test)]
mod tests {
    use rustls::NamedGroup;
    use tiwa_crypto::secret::Secret;

    use super::*;

    #[test]
    fn key_exchange_is_only_hybrid_and_servers_allow_no_resumption() {
        let server = build_server_config(build_identity(&SigningKey::from_secret(
            &Secret::from_bytes([1; 32]),
        )));
        let client = build_client_config(None, None);
        for provider in [server.crypto_provider(), client.crypto_provider()] {
            let groups: Vec<_> = provider.kx_groups.iter().map(|group| group.name()).collect();
            assert_eq!(groups, [NamedGroup::X25519MLKEM768]);
        }
        assert_eq!((server.send_tls13_tickets, server.max_early_data_size), (0, 0));
    }
}
