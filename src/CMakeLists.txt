# Each module depends only on those above it.
tidemesh_module(base fmt::fmt)
tidemesh_module(coding tm_base PkgConfig::isal)
tidemesh_module(wire tm_base PkgConfig::sodium OpenSSL::Crypto)
tidemesh_module(mesh tm_wire)
tidemesh_module(route tm_mesh)
tidemesh_module(relay tm_route tm_coding)
tidemesh_module(rate tm_relay)
tidemesh_module(playout tm_base)
tidemesh_module(node tm_rate tm_playout)

find_package(nlohmann_json REQUIRED)
tidemesh_module(client tm_base nlohmann_json::nlohmann_json)
