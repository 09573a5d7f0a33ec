add_module(MODULES client/follow common/address_list common/hunt PACKAGES tomlplusplus cpp-httplib)
