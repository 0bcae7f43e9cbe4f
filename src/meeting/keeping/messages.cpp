#include "meeting/keeping/messages.h"

namespace tidemesh::meeting {

Bytes StopRequest::signed_part(const Key& meeting) const {
  Bytes bytes;
  Writer out{bytes};
  Packer{out}(std::string{"tidemesh 1 stop"}, meeting, Fixed{question});
  return bytes;
}

Bytes Head::signed_part(const Key& meeting) const {
  Bytes bytes;
  Writer out{bytes};
  Packer{out}(std::string{"tidemesh 1 head"}, meeting, nonces, number, Fixed{digest});
  return bytes;
}

}  // namespace tidemesh::meeting
