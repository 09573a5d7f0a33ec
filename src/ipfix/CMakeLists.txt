add_module(ipfix MODULES api query PACKAGES absl_flat_hash_map libxxhash)
