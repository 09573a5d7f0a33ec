add_module(MODULES common/config common/formats PACKAGES tomlplusplus)
