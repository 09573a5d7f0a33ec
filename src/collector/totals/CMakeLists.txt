add_module(MODULES collector/billing collector/capacity PACKAGES libxxhash absl_flat_hash_map
           TEST_MODULES router/measurement)
