add_module(MODULES common/address_list common/bgp PACKAGES absl_strings)
