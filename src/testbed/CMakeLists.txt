add_module(testbed MODULES capture config console flow formats http planner query topology
           PACKAGES absl_flat_hash_map tomlplusplus)
