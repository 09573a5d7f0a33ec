add_module(MODULES collector/merge common/address_list common/rows PACKAGES libxxhash)
