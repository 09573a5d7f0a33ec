add_module(MODULES client/follow common/rows PACKAGES libxxhash absl_flat_hash_map
           TEST_MODULES collector/merge)
