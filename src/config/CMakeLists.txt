add_module(config MODULES base topology PACKAGES libcrypto tomlplusplus absl_strings)
