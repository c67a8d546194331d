# Early replies

The scores are being measured.
