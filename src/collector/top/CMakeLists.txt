add_module(MODULES common/api common/batch common/config common/protocol
           PACKAGES absl_flat_hash_map TEST_MODULES router/top)
