add_module(MODULES collector/billing collector/capacity collector/samples
           PACKAGES libxxhash absl_flat_hash_map
           TEST_MODULES router/measurement)
