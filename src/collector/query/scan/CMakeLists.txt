add_module(MODULES collector/bgp collector/index common/address_list common/api)
