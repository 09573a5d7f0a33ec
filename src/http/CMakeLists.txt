add_module(http MODULES config PACKAGES cpp-httplib openssl)
