add_module(MODULES collector/api collector/measurement collector/query/request common/hunt
           PACKAGES absl_flat_hash_map
           TEST_MODULES router/measurement)
