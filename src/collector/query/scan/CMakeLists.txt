add_module(MODULES collector/bgp collector/index collector/samples common/address_list common/api)
