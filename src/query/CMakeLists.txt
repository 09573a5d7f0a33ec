add_module(query MODULES api base batch config flow formats history merge PACKAGES absl_strings)
