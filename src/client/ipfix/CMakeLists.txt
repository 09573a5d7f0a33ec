add_module(MODULES client/api PACKAGES libxxhash absl_flat_hash_map)
