add_module(MODULES common/versions)
