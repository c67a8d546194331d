//! Load generator, fault injector, history checker and simulator for Tiwa.
