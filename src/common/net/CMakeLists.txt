add_module(MODULES common/clock common/http PACKAGES prometheus-cpp-core openssl)
