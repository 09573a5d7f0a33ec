add_module(MODULES common/api controller/classes controller/planner testbed/traffic PACKAGES absl_flat_hash_map)
