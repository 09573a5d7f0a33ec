add_module(billing MODULES api batch console formats merge PACKAGES absl_time libxxhash)
