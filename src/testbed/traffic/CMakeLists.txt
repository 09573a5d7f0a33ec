add_module(MODULES router/capture router/memory testbed/scenario PACKAGES absl_flat_hash_map)
