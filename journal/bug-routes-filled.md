# One member's subscriptions could take all of a node's routes

**How it showed.** By reading, and then in a test: after 600 subscriptions from one member, the node opened no route for what its own user began to watch, or for any other subscriber.

**Cause.** All routes came from one store of 512, and a subscription opened one for any track of any member, sent or not.

**Fix.** The limit applies only to routes that others ask for. At most 40 of those may be for streams that their sources have not announced and that have carried no frame.

**Tests.** `AGreedySubscriber.*`.

**Cost.** A subscriber who has heard of a stream before its upstream has may have to ask again, while those 40 are taken.

**Attacked.** A member that announced 600 streams and asked for them still kept others from a route, and with 200 it pushed another's stream out of the advert. Now whoever has the most routes to itself loses one to a subscriber who has fewer.
A long advert begins with the streams that have carried frames, and among those with the streams of modest subscribers. `AGreedySubscriber` has both tests.

**Found by** the review of b8965d0, in its part on the core, while reading the code.
