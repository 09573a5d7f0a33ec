add_module(MODULES common/igp common/revision common/upload)
