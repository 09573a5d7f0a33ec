add_module(MODULES client/api client/console common/formats common/rows PACKAGES absl_strings absl_time)
