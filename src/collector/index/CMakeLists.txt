add_module(MODULES collector/merge collector/runs common/rows PACKAGES absl_flat_hash_map
           TEST_MODULES collector/pipeline)
