//! One end of the direct link between the leader and a follower.

use std::time::Duration;

/// All times are on the detector's direct clock.
#[derive(Debug)]
pub(super) struct HintLink {
    /// When the last hint came, if any did.
    received: Option<Duration>,
    /// When the link last worked both ways, or else when this machine began to try it.
    confirmed: Duration,
    /// When the peer was last seen to live although the link was down.
    vouched: Duration,
    /// Whether the peer's heartbeat has been read since the link went down. Only a later one shows that it lives.
    is_read_while_down: bool,
    state: HintLinkState,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum HintLinkState {
    /// It has never worked, or the peer has said in the store that it lives and has lost the link.
    /// Silence on it proves nothing.
    Unusable,
    /// It has yet to work, but hints got through under the last leader, so it is held to the same timeout.
    Expected,
    /// It worked, and nothing is known against it. Silence on it means that the peer is lost.
    Established,
}

impl HintLink {
    pub fn new(now: Duration) -> Self {
        let state = HintLinkState::Unusable;
        Self { received: None, confirmed: now, vouched: now, is_read_while_down: false, state }
    }

    pub fn expect(&mut self, now: Duration) {
        if self.state == HintLinkState::Unusable {
            (self.state, self.confirmed) = (HintLinkState::Expected, now);
        }
    }

    pub fn receive(&mut self, hears_us: bool, now: Duration) {
        self.received = Some(now);
        if hears_us {
            (self.state, self.confirmed) = (HintLinkState::Established, now);
            self.is_read_while_down = false;
        }
    }

    /// The peer's heartbeat was read. Hints that come late can keep a peer from noticing that the link is down, so one
    /// that goes on writing heartbeats need not say so.
    pub fn note_heartbeat(&mut self, is_new: bool, now: Duration, down_after: Duration) {
        if self.state == HintLinkState::Established && self.is_down(now, down_after) {
            if is_new && self.is_read_while_down {
                self.vouched = now;
            }
            self.is_read_while_down = true;
        }
    }

    /// The fault lies with the link and not with the peer.
    pub fn give_up(&mut self) {
        self.state = HintLinkState::Unusable;
    }

    /// Whether a hint has come lately.
    pub fn has_received(&self, now: Duration, within: Duration) -> bool {
        self.received.is_some_and(|received| now - received < within)
    }

    /// Whether it has worked both ways lately.
    pub fn is_up(&self, now: Duration, down_after: Duration) -> bool {
        self.state == HintLinkState::Established && !self.is_down(now, down_after)
    }

    /// Whether it has had time to work, and does not. A new link is neither up nor down.
    pub fn is_down(&self, now: Duration, down_after: Duration) -> bool {
        now - self.confirmed >= down_after
    }

    /// How long the peer has been silent, if this link can tell. A hint shows that it lives even if it has not heard this machine,
    /// whose own hints may be the ones that are late.
    pub fn silence(&self, now: Duration) -> Option<Duration> {
        (self.state != HintLinkState::Unusable)
            .then(|| now - self.confirmed.max(self.vouched).max(self.received.unwrap_or_default()))
    }
}
