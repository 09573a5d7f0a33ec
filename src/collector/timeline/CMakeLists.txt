add_module(MODULES common/timeline)
