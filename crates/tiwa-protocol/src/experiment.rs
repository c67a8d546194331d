//! Switches for measuring each change by itself.

use std::sync::LazyLock;

static SWITCHES: LazyLock<String> = LazyLock::new(|| std::env::var("TIWA_EXPERIMENT").unwrap_or_default());

/// Whether `TIWA_EXPERIMENT` contains `name`.
pub fn is_enabled(name: &str) -> bool {
    SWITCHES.contains(name)
}
