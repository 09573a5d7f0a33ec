add_module(merge MODULES base batch history protocol PACKAGES libxxhash absl_flat_hash_map)
