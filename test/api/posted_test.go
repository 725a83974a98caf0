package api_test

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"fernhill.example/quarry/test/testcluster"
)

const ffmpegAgent = "User-Agent: Lavf/59"

// openUpload is a request of ffmpeg's whose body is still to come.
type openUpload struct {
	net.Conn
	t *testing.T
}

func beginUpload(t *testing.T, method string, file testcluster.File, token string) openUpload {
	conn, err := net.Dial("tcp", strings.TrimPrefix(file.Gateway.URL, "http://"))
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = conn.Close() })
	head := method + " " + file.Path() + " HTTP/1.1\r\nHost: h\r\n" + ffmpegAgent + "\r\nConnection: close\r\nTransfer-Encoding: chunked\r\n"
	if token != "" {
		head += "Authorization: Bearer " + token + "\r\n"
	}
	return openUpload{conn, t}.write(head + "\r\n")
}

func (u openUpload) write(text string) openUpload {
	_, _ = io.WriteString(u, text) // The answer shows a refusal.
	return u
}

func (u openUpload) send(piece string) openUpload {
	return u.write(fmt.Sprintf("%x\r\n%s\r\n", len(piece), piece))
}

func (u openUpload) status() int {
	answer, err := http.ReadResponse(bufio.NewReader(u), nil)
	if err != nil {
		u.t.Fatal(err)
	}
	_ = answer.Body.Close()
	return answer.StatusCode
}

func (u openUpload) end() int { return u.send("").status() }

// With -hls_flags single_file, ffmpeg posts the one file without its key, beside a put of it that stays empty.
func TestARecordersPostGrowsAheadOfItsPlaylist(t *testing.T) {
	cluster := shared.Get(t)
	media, list := cluster.File(t, t.Name()+"/index.ts"), cluster.File(t, t.Name()+"/index.m3u8")
	media.Put([]byte("an older recording"))
	media.Do("POST", "", []byte("from curl")).Want(t, 400)
	put, post := beginUpload(t, "PUT", media, cluster.Token), beginUpload(t, "POST", media, "")
	var sent []byte
	for _, segment := range []string{"first ", "second"} {
		post.send(segment)
		if status := beginUpload(t, "POST", list, cluster.Token).send("#EXTM3U\nindex.ts\n").end(); status != 200 {
			t.Fatal("the playlist gets", status)
		}
		sent = append(sent, segment...)
		media.WantContent(sent)
	}
	if posted, emptied := post.end(), put.end(); posted != 200 || emptied != 200 {
		t.Fatalf("the post gets %d, and the put %d", posted, emptied)
	}
	media.WantContent(sent)
}

// With -hls_playlist_type vod, the playlist comes only behind the whole file.
func TestARecordersPostIsReadBeforeAnyPlaylist(t *testing.T) {
	cluster := shared.Get(t)
	media, content := cluster.File(t, t.Name()+"/index.ts"), strings.Repeat("0123456789", 5<<20)
	put, post := beginUpload(t, "PUT", media, cluster.Token), beginUpload(t, "POST", media, "")
	_ = post.SetWriteDeadline(time.Now().Add(testcluster.Timeout))
	post.send(content).send("")
	media.WantMissing()
	if emptied, posted := put.end(), post.status(); posted != 200 || emptied != 200 {
		t.Fatalf("the post gets %d, and the put %d", posted, emptied)
	}
	media.WantContent([]byte(content))
}

func TestAStrangersPostStoresNothing(t *testing.T) {
	cluster := shared.Get(t)
	alone, segment, single := cluster.File(t, t.Name()+"/alone.ts"), cluster.File(t, t.Name()+"/1.ts"), cluster.File(t, t.Name()+"/single.ts")
	refused := []int{beginUpload(t, "POST", alone, "").send("forged").end()}

	put, post := beginUpload(t, "PUT", segment, cluster.Token), beginUpload(t, "POST", segment, "").send("forged").send("")
	put.send("true").end()
	refused = append(refused, post.status())

	put, post = beginUpload(t, "PUT", single, cluster.Token), beginUpload(t, "POST", single, "").send("forged").send("")
	refused = append(refused, beginUpload(t, "POST", single, "").send("true").end(), post.status())
	if status := put.end(); status < 400 {
		t.Error("the empty put beside two posts gets", status)
	}

	if slices.ContainsFunc(refused, func(status int) bool { return status != 401 && status != 403 }) {
		t.Errorf("the posts get %v", refused)
	}
	alone.WantMissing()
	segment.WantContent([]byte("true"))
	single.WantMissing()
}
