#pragma once

#include <functional>

#include "meeting/credit.h"
#include "meeting/fingerprint_map.h"
#include "meeting/ledger.h"

namespace tidemesh::meeting {

// The badges that the log holds, by their holders' veiled names, and who has been in by them. Each entry is
// indexed as it comes, so no question takes a pass over them all. It points into the log.
class BadgeBook {
 public:
  struct Issuer {
    PeerId id;
    Fingerprint name{};
    std::map<EntryId, const Entry*> entries{};
    size_t names = 0;
    // A chain of badges leads to it from a chair or a certificate, through nobody who is removed.
    bool is_rooted = false;
    bool is_root = false;
    bool has_chaired = false;
    const Issuer* sponsor = nullptr;  // the link before it in that chain
  };
  struct Badge {
    const Issuer* issuer;
    const Entry* entry;
    const Badges::Given* given;  // null if it is a register's, or from an old log

    Date date() const { return entry->as<Badges>()->started + given->at_ms; }
  };
  using Names = FingerprintMap<bool>;
  using Take = std::function<void(const Fingerprint& holder, const Badge&)>;

  explicit BadgeBook(const Key& meeting) : key_(meeting) {}

  // For any entry of the section.
  void add(const Entry& entry, const Ledger& orders);
  void remove(const Entry& entry);
  // That member may have been appointed, vouched for, removed or admitted again.
  void review(const PeerId& id, const Ledger& orders);
  // Frees the room of holders whose badges have all gone. Call now and then.
  void tidy(const Ledger& orders);

  std::span<const Badge> badges_of(const Fingerprint& name) const { return peek(holders_, name).badges; }
  const Entry* goodbye_of(const Fingerprint& name) const { return peek(goodbyes_, name); }
  // By the word of an issuer who is rooted.
  bool has_been_in(const Fingerprint& name) const { return peek(holders_, name).sponsor != nullptr; }
  bool is_rooted(const PeerId& id, const Ledger& orders) const;
  // What its badges alone give it.
  Credit credit_of(const Fingerprint& name) const;
  // What each of that issuer's holders gets.
  Credit share_of(const Issuer& issuer) const;

  // Gives each badge by an issuer who is rooted, or to whom a chain leads from one of `also`.
  void for_each_trusted(const Names& also, const Ledger& orders, const Take& take) const;
  // Those to whom a chain leads from such an issuer, and none from a root.
  Names brought_in_only_by(const std::function<bool(const PeerId&)>& is_such) const;
  // Nor from another issuer who is removed.
  Names hidden_with(const std::function<bool(const PeerId&)>& is_such, const Ledger& orders) const;

 private:
  struct Holder {
    std::vector<Badge> badges;
    const Issuer* sponsor = nullptr;  // a chair, if any has served it
  };

  void for_each_in(const Issuer& issuer, const Entry& entry, const Take& take) const;
  std::vector<const Issuer*> unrooted(const std::function<bool(const Issuer&)>& fits) const;
  // Those to whom a chain leads from these, past nobody who `stops` it, and none from a root.
  Names reached_from(std::vector<const Issuer*> due,
                     const std::function<bool(const Fingerprint&)>& stops) const;
  void root(Issuer& issuer, const Ledger& orders);
  void spread(std::vector<std::pair<const Issuer*, const Entry*>> due, const Ledger& orders);
  void reroot(const Ledger& orders);

  Key key_;
  FingerprintMap<Holder> holders_;
  std::map<Fingerprint, Issuer> issuers_;
  std::map<Fingerprint, const Entry*> goodbyes_;
  size_t badges_ = 0;
};

// The order on its admission that holds is a removal, and it does not chair.
bool is_removed(const Ledger& orders, const PeerId& id);

}  // namespace tidemesh::meeting
