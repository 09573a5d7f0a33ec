add_module(MODULES collector/merge common/rows PACKAGES absl_flat_hash_map)
