add_module(MODULES client/api common/formats PACKAGES absl_strings absl_time)
