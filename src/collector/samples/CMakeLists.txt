add_module(MODULES collector/index collector/rows common/edge_sample
           PACKAGES absl_flat_hash_set
           TEST_MODULES router/edge)
