add_module(MODULES common/http common/protocol PACKAGES prometheus-cpp-core openssl)
