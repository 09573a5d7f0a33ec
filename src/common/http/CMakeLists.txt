add_module(MODULES common/config PACKAGES libcrypto cpp-httplib openssl)
