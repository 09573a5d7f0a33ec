add_module(MODULES common/config PACKAGES absl_strings libcrypto)
