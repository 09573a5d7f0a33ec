add_module(MODULES collector/query/groups PACKAGES absl_strings)
