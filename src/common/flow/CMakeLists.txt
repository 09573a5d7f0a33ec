add_module(MODULES common/base PACKAGES libcrypto libxxhash)
