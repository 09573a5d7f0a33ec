add_module(MODULES collector/query/scan PACKAGES absl_flat_hash_set)
