add_module(MODULES collector/rows common/address_list common/api common/bgp common/rows
           PACKAGES absl_flat_hash_map libxxhash)
