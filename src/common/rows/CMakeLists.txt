add_module(MODULES common/api common/formats PACKAGES absl_strings)
