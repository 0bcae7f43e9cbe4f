#pragma once

#include "hosts/instalment.h"

namespace tidemesh::lab {

// Makes one record of what every host has said. The peers' logs must be in it already.
//
// What befell a host becomes a fault of its peers. While its beats were not heard they were cut off. If its
// account is not final they crashed where that ends, and the few frames that others played of what they sent
// after it are left out, since nobody can check them. Record::remarks says all of this.
void merge_accounts(const HostList& hosts, const std::vector<HostIndex>& layout,
                    std::span<const HostAccount> accounts, Record& record);

}  // namespace tidemesh::lab
