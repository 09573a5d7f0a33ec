add_module(MODULES common/formats common/net common/upload)
