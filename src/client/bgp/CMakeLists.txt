add_module(MODULES common/address_list common/bgp PACKAGES absl_flat_hash_set absl_strings)
