add_module(etcd MODULES config http PACKAGES absl_strings)
