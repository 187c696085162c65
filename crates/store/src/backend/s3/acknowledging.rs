//! Acknowledging the head of an answer at once, so that its body follows.
//!
//! Ceph's gateway writes the two separately, and by default Nagle's algorithm holds a small body back until the head is
//! acknowledged. Linux delays that acknowledgement by 40 ms, which is ten times what a read takes. `TCP_QUICKACK` sends one
//! that is being delayed. See `journal/a-quicker-launch.md`.

use std::collections::BTreeMap;
use std::fs;
use std::net::SocketAddr;
use std::os::fd::{BorrowedFd, RawFd};
use std::sync::{Mutex, PoisonError};

use hyper_util::client::legacy::connect::HttpInfo;
use nix::sys::socket::{SockaddrStorage, getpeername, getsockname};
use object_store::client::HttpResponse;
use socket2::SockRef;

/// The local and the remote address of a connection.
type Ends = (SocketAddr, SocketAddr);

/// The HTTP client tells the ends of a connection, and keeps its socket to itself. So that is looked up among this process's files.
static SOCKETS: Mutex<BTreeMap<Ends, RawFd>> = Mutex::new(BTreeMap::new());

/// For a `response` whose body has yet to be read. If this fails, the body only comes later.
pub fn acknowledge(response: &HttpResponse) {
    let connection = response.extensions().get::<HttpInfo>();
    let Some(descriptor) = connection.and_then(|it| socket_with((it.local_addr(), it.remote_addr()))) else {
        return;
    };
    #[expect(unsafe_code, reason = "the HTTP client does not lend its sockets")]
    // SAFETY: the descriptor was open a moment ago, and serves one call that touches no memory. If another thread has closed it
    // since, the call fails, or makes another connection acknowledge sooner.
    let socket = unsafe { BorrowedFd::borrow_raw(descriptor) };
    _ = SockRef::from(&socket).set_tcp_quickack(true);
}

fn socket_with(ends: Ends) -> Option<RawFd> {
    let mut sockets = SOCKETS.lock().unwrap_or_else(PoisonError::into_inner);
    if sockets.get(&ends).is_none_or(|&descriptor| ends_of(descriptor) != Some(ends)) {
        let files = fs::read_dir("/proc/self/fd").ok()?;
        let descriptors = files.filter_map(|file| file.ok()?.file_name().to_str()?.parse().ok());
        *sockets = descriptors.filter_map(|it| Some((ends_of(it)?, it))).collect();
    }
    sockets.get(&ends).copied()
}

fn ends_of(descriptor: RawFd) -> Option<Ends> {
    let address = |it: SockaddrStorage| match it.as_sockaddr_in() {
        Some(&v4) => Some(v4.into()),
        None => Some((*it.as_sockaddr_in6()?).into()),
    };
    address(getsockname(descriptor).ok()?).zip(address(getpeername(descriptor).ok()?))
}

#[cfg(test)]
mod tests {
    use std::io::{BufRead, BufReader, Write};
    use std::net::TcpListener;
    use std::thread;

    use object_store::ClientOptions;
    use object_store::client::{HttpConnector, HttpRequest, HttpRequestBody, ReqwestConnector};

    use super::*;

    #[tokio::test]
    async fn the_socket_of_an_answer_is_found_and_stops_delaying_its_acknowledgements() {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let mut request = HttpRequest::new(HttpRequestBody::empty());
        *request.uri_mut() = format!("http://{}", listener.local_addr().unwrap()).parse().unwrap();
        let service = thread::spawn(move || {
            let (mut stream, _) = listener.accept().unwrap();
            BufReader::new(&stream).lines().find(|line| line.as_ref().unwrap().is_empty());
            stream.write_all(b"HTTP/1.1 200 OK\r\nContent-Length: 1\r\n\r\n").unwrap();
            stream
        });
        let options = ClientOptions::new().with_allow_http(true).with_no_system_certificates(true);
        let response = ReqwestConnector::default().connect(&options).unwrap().execute(request).await.unwrap();
        let stream = service.join().unwrap();
        let descriptor = socket_with((stream.peer_addr().unwrap(), stream.local_addr().unwrap())).unwrap();
        #[expect(unsafe_code, reason = "as above")]
        // SAFETY: the response keeps its connection open, since its body has not come.
        let socket = unsafe { BorrowedFd::borrow_raw(descriptor) };
        SockRef::from(&socket).set_tcp_quickack(false).unwrap();
        acknowledge(&response);
        assert!(SockRef::from(&socket).tcp_quickack().unwrap());
    }
}
