#include "node/guests_rig.h"

namespace tidemesh::test {
namespace {

class AFarPartner : public Guests {
 protected:
  AFarPartner() {
    partner.extension = 300ms;
    arrive(partner, 1);
    run_for(1s);
  }

  void say(Duration dated_ahead) {
    partner.send(now, partner.frame(now + dated_ahead, Track::speech, partner.number++, Bytes(100, 1)));
  }
  // Returns once the chair takes its speech.
  void unmute() {
    partner.host->guests().set_microphone(now, partner.id, true);
    run_for(1s);
  }
  Duration label() {
    const meeting::View view = chair().meeting().view(now);
    const auto person = std::ranges::find(view.people, partner.identity.id(), &meeting::Person::id);
    return person == view.people.end() ? -1ms : person->extension;
  }

  Guest& partner = guests.emplace_back(kSecret, 0);
};

TEST_F(AFarPartner, IsLabelledBeforeItSendsAndCannotStretchThatLater) {
  EXPECT_EQ(label(), 300ms);
  unmute();
  guest::Hello hello = guest::hello_for(kSecret, partner.connection);
  hello.extension = 600ms;
  partner.send(now, hello);
  say(301ms);
  run_for(1s);
  EXPECT_EQ(played[Track::speech], 0u);
  EXPECT_EQ(label(), 300ms);
}

TEST_F(AFarPartner, IsHeardOnceItsFrameIsDueThoughItHasMutedItselfSince) {
  unmute();
  say(200ms);
  partner.host->guests().set_microphone(now, partner.id, false);
  run_for(199ms);
  EXPECT_EQ(played[Track::speech], 0u);
  run_for(150ms);
  EXPECT_EQ(played[Track::speech], 1u);
}

TEST_F(AFarPartner, IsHeardInFullAtANodeThatRecords) {
  unmute();
  chair().keep_speech(now, true);
  for (int frame = 0; frame < 200; ++frame, run_for(20ms)) say(300ms);
  run_for(1s);
  EXPECT_EQ(played[Track::speech], 200u);
}

TEST_F(AFarPartner, IsNotHeardIfAChairMutesItWhileItsFrameWaits) {
  unmute();
  say(300ms);
  order(Verb::mute, partner);
  EXPECT_EQ(played[Track::speech], 0u);
}

}  // namespace
}  // namespace tidemesh::test
