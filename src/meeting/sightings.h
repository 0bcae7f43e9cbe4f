#pragma once

#include "meeting/fingerprint_map.h"
#include "meeting/floor.h"
#include "mesh/mesh.h"

// Who has been seen in the meeting. A visit is only its author's word, and a member can sign one with a key
// that never came, so a roll goes by what others saw.
namespace tidemesh::meeting {

// When each was last seen, by the word of a chair, of somebody who is vouched for or present, or of somebody
// whom one of those saw, and so on. The word of somebody who has been removed counts for nothing.
struct Sight {
  Date time = 0;
  Credit credit = 0;
};
using Seen = FingerprintMap<Sight>;
Seen seen_in(const Log& log, const Present& present, Date today);
// Visitors whom no chair knows, and for whom there is only word that does not count, or no longer does.
std::set<Fingerprint> discredited(const Log& log, const Seen& seen);

// The log holds only so many sightings by one author. These say again, with an old date, whom that author
// has listed only in those that are soon to go, so that a new link's roll still has them.
std::vector<Sighting> renewals(const Log& log, const PeerId& author, Date today);

// Notes whom this node sees, and decides when it falls to this node to say so.
class Lookout {
 public:
  // Once, with the log as the disk had it, and those whose visits an older program had saved.
  void start(const Log& log, const std::set<PeerId>& visitors);
  // Call often, but only while this node knows who is admitted.
  void look(const Mesh& mesh);
  // What this node should add to the log now.
  std::vector<Sighting> report(const Log& log, const Mesh& mesh, Date today);
  // Adds those that it has yet to report.
  void add_to(Seen& seen, Date today) const;

 private:
  void note(const PeerId& id, bool own_guest);
  void note_return(const Log& log, const PeerId& id, const Visit& visit);
  std::vector<Sighting> take_older(Date today);
  bool has_lost_reporters(const Log& log, const Mesh& mesh, Date today);

  std::map<Fingerprint, bool> unreported_;  // true for a guest of this node
  std::set<Fingerprint> reported_;          // by this node or enough others
  std::map<Fingerprint, Date> returned_;    // each one's last goodbye: what was seen before it is no report
  Date reported_since_ = 0;
  std::map<Fingerprint, Date> older_;  // visitors of an older log whom no sighting lists: when last in
  size_t older_reporters_ = 1;
  std::set<PeerId> last_members_;
  std::map<PeerId, Date> linked_at_;   // of those who have written sightings: when last
  std::optional<uint64_t> waited_at_;  // the sum of the sightings' ids, if some were unreported last time
};

// Somebody who stays is reported again this often.
inline constexpr Date kSightingLasts = 6 * kHour;

}  // namespace tidemesh::meeting
