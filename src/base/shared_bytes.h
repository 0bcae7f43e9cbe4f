#pragma once

#include <boost/smart_ptr/local_shared_ptr.hpp>
#include <boost/smart_ptr/make_local_shared.hpp>

#include "base/bytes.h"

namespace tidemesh {

// One record, shared by all the parcels that carry it.
using SharedBytes = boost::local_shared_ptr<const Bytes>;

inline SharedBytes share(Bytes bytes) { return boost::make_local_shared<Bytes>(std::move(bytes)); }

}  // namespace tidemesh
