add_module(MODULES common/upload common/versions controller/config controller/etcd)
