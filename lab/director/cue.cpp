#include "director/cue.h"

namespace tidemesh::lab {
namespace {

void close(std::vector<Span>& spans, Duration at) {
  if (!spans.empty() && spans.back().to == kOpenEnded) spans.back().to = at;
}

}  // namespace

Watch watch_for(const cue::Watching& watching, const std::function<std::optional<PeerId>(PeerIndex)>& id_of) {
  const auto ids_of = [&](const std::vector<PeerIndex>& sources) {
    std::vector<PeerId> ids;
    for (const PeerIndex source : sources) {
      if (const std::optional<PeerId> id = id_of(source)) ids.push_back(*id);
    }
    return ids;
  };
  return {ids_of(watching.cameras), watching.all, watching.tiles, ids_of(watching.small)};
}

void log_cue(const Cue& cue, Duration at, PeerLog& log) {
  const Cue::What& what = cue.what;
  const bool ends_run = holds_alternative<cue::Kill>(what) || holds_alternative<cue::Quit>(what) ||
                        holds_alternative<cue::TurnCheat>(what);
  if (holds_alternative<cue::Start>(what)) log.runs.push_back({at});
  if (ends_run) close(log.runs, at);
  if (holds_alternative<cue::CameraOn>(what)) log.cameras.push_back({at});
  if (ends_run || holds_alternative<cue::CameraOff>(what)) close(log.cameras, at);
  if (const auto* watching = get_if<cue::Watching>(&what)) {
    log.watches.push_back({at, watching->all, watching->cameras, watching->small});
  }
  if (const auto* link = get_if<cue::Link>(&what)) log.links.push_back({at, link->link, link->told_cap});
}

}  // namespace tidemesh::lab
