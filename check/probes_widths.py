"""A probe of wide datagrams on paths whose MTU is small, shrinks and grows: "Wide links" in docs/protocol.md."""
from basics import sh
from player import now
from room import Room, given, need, probe
from timed_call import TimedCall

FOUND_WITHIN_S, JUDGED_S = 2, 4
# 1,444 bytes and the headers make 1,472.
SIZES = 1500, 1471, 1500, 1400, 1500, 1280


@probe
def shrinking_mtu(r: Room) -> None:
    """The paths of a camera and a viewer narrow in silence. Then the kernel itself refuses what is too long."""
    call = TimedCall(r)
    call.net.paths(6, 15, 0.01)
    seats = call.gather(6, "--deadline-ms", "400", cap=20000)
    players = [given(seat.player, "a player is missing") for seat in seats]
    for player in players[:3]:
        player.camera(600, 600)
    call.run(8)

    def judge(what: str) -> None:
        changed = now()
        call.run(FOUND_WITHIN_S + JUDGED_S + 1)
        settled = changed + FOUND_WITHIN_S
        meanwhile, after = (min(played / max(sent, 1) for camera in players[:3] for viewer in players
                                if viewer is not camera
                                for played, sent in [call.share(viewer, camera.streams[0], *times)])
                            for times in ((changed, settled), (settled, settled + JUDGED_S)))
        print(f"  {what}: the worst pair plays {meanwhile:.0%} at first, and then {after:.1%}")
        given(call.lag_ms(changed, now()) < 200, "the machine is too busy")
        need(after >= 0.98, f"{what}: a pair plays {after:.1%}")

    for size in SIZES:
        for n in 0, 5:
            call.net.line(n, mtu=size)
        judge(f"in silence, {size}")
    for n in 0, 5:
        call.net.line(n, mtu=0)
    for size in 1400, 1280, 1000:
        for n in 1, 4:
            sh(f"ip route replace local 198.18.0.{n + 1} dev lo mtu lock {size}")
        judge(f"by the kernel, {size}")
