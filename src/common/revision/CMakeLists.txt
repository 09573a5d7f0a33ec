add_module(MODULES common/net)
