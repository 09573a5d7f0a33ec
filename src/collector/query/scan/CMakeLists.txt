add_module(MODULES collector/index common/address_list common/api)
