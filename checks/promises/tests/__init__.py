"""Shows that each checker fails on a planted fault."""
