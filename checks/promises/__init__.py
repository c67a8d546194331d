"""A black-box check of the promises P1 to P4. See docs/promise-check.md."""
