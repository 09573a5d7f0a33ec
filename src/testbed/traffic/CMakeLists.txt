add_module(MODULES router/capture testbed/scenario PACKAGES absl_flat_hash_map)
