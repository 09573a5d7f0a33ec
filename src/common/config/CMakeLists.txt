add_module(MODULES common/topology PACKAGES absl_strings tomlplusplus libcrypto TEST_MODULES admin/authority)
