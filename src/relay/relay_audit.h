#pragma once

#include "mesh/mesh.h"
#include "receive/assembly.h"
#include "receive/ledger.h"
#include "route/failure_detector.h"

// The FailureDetector's evidence about relays. A request for repair says who brought what did come, and the
// ledger says who should have.
namespace tidemesh {

// For Ask::came_by.
uint16_t came_by(const Mesh& mesh, const Assembly& assembly);
// Marks in the ledger what the asker lacks.
void note_request(Instant now, const Mesh& mesh, Peer asker, const Ask& ask, Ledger& ledger);
// Call once, when no more requests can come.
void audit_relays(Instant now, const Ledger& ledger, FailureDetector& failures);

}  // namespace tidemesh
