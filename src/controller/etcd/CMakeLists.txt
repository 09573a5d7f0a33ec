add_module(MODULES common/http PACKAGES absl_strings)
