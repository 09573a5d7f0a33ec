add_module(MODULES collector/delivery collector/history collector/pipeline common/batch
           PACKAGES libxxhash absl_flat_hash_map
           TEST_MODULES common/config router/sampling)
