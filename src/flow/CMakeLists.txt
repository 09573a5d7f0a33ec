add_module(flow MODULES base PACKAGES libcrypto)
