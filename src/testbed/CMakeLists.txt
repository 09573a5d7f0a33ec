add_module(testbed MODULES capture config flow formats http planner query topology
           PACKAGES absl_flat_hash_map tomlplusplus)
