add_module(MODULES common/protocol controller/config PACKAGES absl_btree absl_flat_hash_map
           TEST_LIBRARIES control_model)
