//! TLS links and message framing.
