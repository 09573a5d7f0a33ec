add_module(billing MODULES api console formats merge query PACKAGES absl_time libxxhash)
