add_module(MODULES common/batch common/edge_sample router/capture)
