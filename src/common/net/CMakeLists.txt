add_module(MODULES common/clock common/http PACKAGES prometheus-cpp-core openssl TEST_MODULES admin/authority)
