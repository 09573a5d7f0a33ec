add_module(MODULES collector/delivery collector/history collector/pipeline collector/runs
           PACKAGES libxxhash absl_btree absl_flat_hash_map absl_inlined_vector
           TEST_MODULES collector/index collector/replication common/config router/sampling)
