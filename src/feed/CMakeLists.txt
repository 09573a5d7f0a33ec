add_module(MODULES common/formats common/revision common/upload)
