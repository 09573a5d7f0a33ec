add_module(MODULES common/protocol controller/config PACKAGES absl_btree absl_node_hash_map
           TEST_LIBRARIES control_model)
