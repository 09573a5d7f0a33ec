add_module(MODULES common/config common/igp)
