add_module(MODULES common/topology PACKAGES pugixml LIBRARIES csv)
