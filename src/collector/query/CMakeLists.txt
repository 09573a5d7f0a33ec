add_module(MODULES collector/api collector/merge common/formats PACKAGES absl_strings)
