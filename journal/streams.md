# Streams in and out

**The problem.** A drone or OBS needed a second ffmpeg and a page of flags, and `record` refused RTMP.

## In

| question | chosen | not chosen |
| --- | --- | --- |
| Copy or encode again? | Always encode: VP8, a thumbnail and Opus. The rate is then exact, and a viewer can ask for a key frame. | Copying fails for what senders really send: B-frames, H.265, AAC, 6 Mbit/s. Choosing between the two is a second path to test, and `--h264` already copies. |
| Where? | In `tidemesh-record`, which has the libraries. | In `tidemesh`: no build for Windows or arm64, and codecs in every node. |
| Bursts | Never wait. What comes faster than real time, beyond a burst of 0.4 s of pictures or 1 s of sound, is left out. | Playing by the timestamps turns a server's opening backlog, and each stall, into delay for good. |
| Probing | None: the demuxer is named by the scheme, and a decoder opens at its first packet. | `avformat_find_stream_info` reads seconds ahead. A guessed format could be a playlist that names other addresses. |
| A stream's end | Always exit 1. | libavformat reports a sender's goodbye and its death alike. |

One run each, on four shared cores at a load of 40, with real nodes and a deadline of 150 ms. The source was 720 lines of H.264 with B-frames, and AAC, from nginx:

| `--kbps` | at the viewer | frames in 6 s | missed | of a core |
| --- | --- | --- | --- | --- |
| 400 | 640x360, 395 kbit/s | 173 | 0 | 0.20 |
| 2,500 | 1280x720, 2,440 kbit/s | 173 | 0 | 0.31 |

RTSP with a password (GStreamer's server, VP8 and G.711) and SRT with a passphrase (ffmpeg) played too.

`--accept` is off by default because it opens a port. FFmpeg's RTMP listener only logs a wrong key, so it is no lock. `rtsps` is not offered, since we could not see that FFmpeg 5.1 hands `tls_verify` down to it.

## Out

The recorder's encoders became `Movie`, with two ends: the MP4 file, and `Broadcast`, whose thread feeds an outlet. The hard part was never to call a stream whole that was not.

| fault | with libavformat alone | now |
| --- | --- | --- |
| The server stops reading 0.3 s before Ctrl-C. | Every write succeeds, into the kernel. RTMP confirms nothing. | We keep a copy of the socket, shut our side, and wait for the server's close. One that has bytes unread resets, or never closes. nginx and ffmpeg both close plainly. |
| The server stops reading for good. | Nothing, until the buffers are full. With our limit of 10 s on the queue, it took 43 s to notice at 0.7 Mbit/s. | The send buffer is 256 kB: 24 s, in one run. |
| A segment cannot be written. | The HLS muxer drops the error of a file's close. | Our own `io_close2` keeps it. |
| The machine is busy, and pictures are left out. | Key frames went by count, and a segment took 3.2 s. | They go by time. |

libavformat does not give out its socket, so it is found among the process's descriptors. That is ugly. The other way was to write RTMP's transport ourselves.
A service that resets the connection after a proper goodbye would get a false alarm. **No real service has been tried,** only ffmpeg and nginx, the latter also through TLS.

A stream that falls behind fails, and does not skip or reconnect: a chair who is told can start it again, and a hole that heals itself would need one more list of losses.

## Secrets

`tidemesh` hands the address to the recorder's program in the environment, so it leaves the list of processes. FFmpeg's log is off. Only the host is printed, and not even that if an `@` follows a slash: `rtsp://admin:12/34@camera` would have shown `admin:12`.
The argument parser quoted stray words, and OBS shows a server and a key as two, so that message is replaced when an address is among the words.

**Telling everybody.** A streamer sets the signal `recording` too. So all that already keeps anybody from being recorded unawares holds for streams, and `streaming` only changes the words.

## Details of `publish` and `watch` that the manual leaves out

A decoder that lacks a frame's reference shows a wrong picture and reports no error. So `watch` never passes on such a
frame: it asks the source for a key frame, and the recording holds its last good picture until one comes. Timestamps come
from the time of capture, so picture and speech stay in step across the gap. The receiver is sent a report each second, so ffmpeg outlasts a gap of any length. On Linux a second process does that while `watch` is paused. `watch` says when speech is missed, or its node is silent or cut off. If the sending program stalls for over a second and
then catches up in a burst, as much sound is left out as it takes to be in step again, and `watch` says so. Sound that comes in batches of up to
10 s is all kept. With no `--video`, no sound is left out.

`publish` reads each frame's header to learn whether later ones can depend on it. Frames that nothing depends on, such
as the top temporal layer of VP8, are marked as layer 1: missing one costs only that frame, and a viewer with a short
downlink can do without them. `publish` leaves them out while a [shortage](../docs/rates.md) calls for fewer frames a second.
