//! The library that applications call to save and read Tiwa records.
